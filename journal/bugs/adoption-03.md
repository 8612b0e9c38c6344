# adoption/03: a rule that needs a configuration could not be deployed over HTTP

- **Found by** an independent, model-run test that followed the guides.
- **Showed as** 400 for the deploy, since the rule parses its configuration at the top level, and 404 for the configuration, since the module did not exist.
- **Cause.** The deploy's body was only the binary. So was the backtest's.
- **Fix.** Both take `multipart/form-data` too, with the parts `module` and `config`. JSON with Base64 would not fit a binary of 6 MiB and a configuration into a body of 8 MiB, and a parameter cannot hold 1 MiB.
  Netty's decoder silently omits a part that is cut short, which would have deployed with the old configuration. The tests showed that checking the body's end was not enough, so the delimiters are counted.
- **Cost.** None for a plain body.
- **Test.** `ConfiguredDeployTest`, and `ModuleUploadTest` for binary content and every truncation.
