# Packages the release archive, so run bin/package first. docs/operations.md has the commands.
FROM eclipse-temurin:25-jdk

ADD build/pawl-*.tar.gz /opt/
RUN mv /opt/pawl-* /opt/pawl \
    && useradd --system --uid 7400 pawl \
    && install -d -o pawl -m 700 /var/lib/pawl

ENV PATH=/opt/pawl/bin:$PATH
USER 7400
WORKDIR /var/lib/pawl
VOLUME /var/lib/pawl
EXPOSE 7400
ENTRYPOINT ["pawl"]
CMD ["node", "run", "--config", "/etc/pawl/node.properties"]
