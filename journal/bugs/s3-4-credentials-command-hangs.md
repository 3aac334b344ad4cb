# A credentials command that never ended held a backup for good

`MILLRACE_S3_CREDENTIALS_COMMAND` ran under `popen`, with no limit of time, and every request to the bucket waited for it. So did the command's exit, and an agent that kept the pipe open had the same effect.

It is now killed after a minute, which leaves a person time to type a code, or when its caller is cancelled. Its end counts, and not that of its pipe.
Only the shell is killed, and not what that has started. A process group of its own would allow that, but would take the terminal and the user's interrupt from it.

The test is `Credentials.ACommandThatDoesNotEndIsKilled`.
