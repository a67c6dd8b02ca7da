apiVersion: v2
name: tracksplit
description: Distributed processing of live channels, merged in sync
type: application
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.27.0-0"
