apiVersion: v2
name: fanout
description: PromQL over hundreds of replicated stores, quickly and exactly
version: 0.4.0-pre.2
appVersion: 0.4.0-pre.2
kubeVersion: ">= 1.30.0-0" # for a pause before a stop, in an image that has no shell
