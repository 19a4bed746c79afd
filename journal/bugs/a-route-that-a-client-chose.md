# A service's clients could choose the route label

**Found by** a tester. 301 `CONNECT` requests made 301 routes for one pattern, and the one to `/users/%ff` lost its reading.

**Cause.** When `ServeMux` redirects a `CONNECT` request to a path with a final slash, it gives the client's path as the pattern.

**Fix.** Such a redirect has an empty route, as a request has that matches nothing.

**Test.** `recorder.TestAClientOfTheServiceCannotChooseARoute`.

**Cost.** None.
