# Requests got round the proxies

**How it showed.** A tester's blocked customer passed HAProxy with a second key header. nginx counted an internal redirect twice, gave 500 to an upload of 2 MB, and turned its own 403 into 429.

**The cause.** HAProxy checked the last header, and the application read the first. nginx checks the first, so an application that reads the last had the same fault. nginx also runs `auth_request` after each redirect, holds the subrequest to its default size of body, and has one status for every denial.

**The fix.** The application gets only the key that was checked. HAProxy refuses any other number of keys than one, and drops headers such as `X_Api_Key`, which some applications take for the same. nginx passes on only the header that it checked. It keeps the agent's replies in a variable, which outlasts redirects and tells the agent's denial from others.

**The cost.** Behind HAProxy, headers with other characters than letters, digits and dashes no longer reach the application. nginx drops them by default too.

**Tests.** `limits.TestTheApplicationGetsOnlyTheKeyThatTheProxyChecked` and `limits.TestNginxAsksOnceAndKeepsItsOwnReplies`, with the real programs.
