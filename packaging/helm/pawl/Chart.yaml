apiVersion: v2
name: pawl
description: A Pawl cluster, from the node files that 'pawl cluster init' generates
type: application
version: 0.4.0
