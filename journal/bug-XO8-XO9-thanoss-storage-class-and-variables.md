# XO8, XO9: Thanos's storage class stops uploads, and its variables are taken literally

**Found by** a model that tested other programs' files.

**How it showed.** With `X-Amz-Storage-Class` in `put_user_metadata`, or `$(S3_KEY)` for a key, stores started and no day ever moved.

**Cause.** minio-go refuses that name as metadata, and Thanos moves it to another option. Thanos also replaces `$(NAME)` when it reads the file.

**Fix.** Fanout does both. A variable that is not set is refused at the start, unless it is in a comment.

**Cost.** None.

**Test.** `TestVariablesAndTheStorageClassAreAsInThanos` and `TestAFaultyFileIsRefusedWithoutItsSecret`.
