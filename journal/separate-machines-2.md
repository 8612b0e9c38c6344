# The new data path on separate machines

## Setup

Servers and clients are VMs with 4 cores (AMD EPYC, family 26) and 16 GiB. Each cluster has six servers in three zones, with TLS, 240 partitions and 8 GiB data volumes, and two clients.
The round trip is 3 ms, through a user-space tunnel that takes about 0.6 of a server's cores. Steal time differs by VM and by the minute, and processors by up to 40%.

```sh
pawl cluster init --output fleet --set log-mib=2560 --set history-mib=2560 --node HOST:7400@ZONE ...
pawl bench --data-dir fleet --warm-up 20s --duration 160s --client-count 2 --client-index N --coordinator HOST:7300
```
