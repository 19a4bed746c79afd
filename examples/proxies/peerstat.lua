-- The action "lua.peerstat LIMIT" asks the agent about the key in txn.limit_key, and sets txn.limit_status and txn.retry_after.
local host, port = ("127.0.0.1:7480"):match("(.*):(.*)")

local function ask(limit, key)
    local agent = core.tcp()
    agent:settimeout(1)
    local head
    if agent:connect(host, tonumber(port)) then
        agent:send("GET /v1/allow?limit=" .. limit .. " HTTP/1.0\r\nPeerstat-Key: " .. key .. "\r\n\r\n")
        head = agent:receive("*a")
    end
    agent:close()
    return head or ""
end

core.register_action("peerstat", { "http-req" }, function(txn, limit)
    local head = ask(limit, txn:get_var("txn.limit_key") or "")
    txn:set_var("txn.limit_status", tonumber(head:match("^HTTP/1%.%d (%d+)")) or 503)
    txn:set_var("txn.retry_after", head:match("\r\nRetry%-After: (%d+)") or "1")
end, 1)
