# A scan that went on after an error ended early, or passed over a row

**Found by** testers (models): `host/scan-ends-early-after-a-read-error` and `python-scan-skips-an-unread-row`.

**Cause.** A move that threw left the cursor on no row, from which `next` says that there are no more. And Python's iteration counted a row as yielded before it had read the value.

**Fix.** A cursor whose move failed is *lost*: `next` and `previous` fail until a seek. Python yields a row before it steps. C reports the key with the value's error, and has
`wharf_cursor_current` to try again, which its page now says. No cost.

**Tests.** `Scanning` in `python_closing_test.py`.
