# C4: A WebSocket upload of over 20 s was never stored

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A paste of 2.5 MB at 90 KB/s got 408 again and again, and later edits waited behind it.
- **Cause:** `SocketExchange` extended the deadline by the bytes of a part after it had consumed them, so always by zero.
- **Fix:** It extends the deadline first, as HTTP/1.1 and HTTP/2 do.
- **Test:** `socket.test.ts`: "a steady upload may take longer than the transfer timeout".
