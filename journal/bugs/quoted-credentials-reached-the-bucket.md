# Quotes and comments in a credentials file were sent to the bucket

**Found by** a model, which ran about 400 variants of the files that the command reads. `aws_access_key_id = "KEY"`, a comment after the value, or a no-break space became part of the id, and only the bucket's refusal hinted at that.

**Fix.** Such an id is refused, with the file and the profile. The values are not unquoted, since a secret may have any letters.

**Test.** In `tests/archive/s3_test.cpp`, beside the missing credentials.

The other variants showed no bug. `wharf load` stores fields as they are written, and its refusals name their line. A password for etcd keeps a blank at its end, which may be meant.
