# AWS's library reads the settings, and minio still makes the requests

## Problem, and how we knew

Against a stand-in for S3, one download that ended early made `restore` discard everything. With the region in `AWS_DEFAULT_REGION` or a profile, uploads were signed for `us-east-1`.

## Options

| Option | Result |
| --- | --- |
| Read two more variables (not tried) | Leaves out profiles, roles, single sign-on and certificate bundles |
| AWS's S3 client (not tried) | More modules, and a new upload path to check against other servers |
| AWS's `config` package with minio | Chosen. Prometheus's packages already link it |

## Choice

A cut download asks for the rest, and checks that the object's ETag is the same. Only attempts without progress count. A bucket without credentials is now refused, as by AWS's tools.

## Wrong guesses

Just following the profile's region would have broken users whose bucket is in another, since `f3fbc21` asked the bucket. One `HEAD` at the start follows S3's correction.
