apiVersion: v2
name: steer
description: A control plane for live video on several CDNs
type: application
version: 0.1.0
kubeVersion: ">=1.27.0-0"
