# B1: The canvas lost strokes while it showed "Connected"

- **Found by:** an earlier review of the release (a model).
- **Symptom:** Strokes were lost while connecting or after one failed request (B1), across a restart of the page's server (B2), and with a name such as `日本`, six tabs or a trim (B4). A paused server showed nothing (B3).
- **Cause:** The example used the stock Yjs provider, which never repeats an update and has one URL.
- **Fix:** It uses [the provider](yjs-provider.md) of the browser client.
- **Test:** `canvas.test.ts`.
