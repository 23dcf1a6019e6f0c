# UQ4: A bucket's region was not followed if only an error's body named it

**Found by:** a model that tested backups.

**How it showed:** With a default region that was not the bucket's, `backup`, `restore` and `import` failed on versitygw.

**Cause:** The region was asked for by a HEAD, whose reply has no body.

**Fix:** It is asked for by listing one object.

**Test:** `TestTheRegionIsFoundAsByAWSsTools` in `internal/cli/place`.
