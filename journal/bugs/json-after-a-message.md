# JSON after a message was passed over

**Found by** a tester, on real agents.

zap's console format writes a message and then a JSON object. Where the message held `{` or `=`, as in `GET /users/{id}`, `record --follow --field rt` left the line out with no flag: 100 of 200 lines counted, and the maximum was 5 for 900.

JSON was looked for only at the line's first brace, and only if no `=` came before it. Any other line was logfmt, and one that lacked the key was taken for another kind of message.

Such a line is now also searched for an object that follows a blank. If that does not run whole to the end of the line, and the line names the key, the line is a fault and is flagged.
An object that is a logfmt value, as in `body={"rt":1}`, is still no source of keys. Cases of `TestNumbers` show it.
