# An empty first token shared offline edits with the next user

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** If `getToken` returned "" until the sign-in, the user's offline edits were not restored, and the next user of that browser saw the document.
- **Cause:** The first empty token fixed the subject as "" for the client's life.
- **Fix:** An empty token leaves the subject open. Changes are stored without one meanwhile, and move when it is known. A record without a subject is shown offline only to a client without `getToken`, or if a server had accepted its page without a token. Otherwise it goes to the first user who has loaded the document and may append, which an empty entry tests. That also saves the records that 0.3.0 left under "".
- **Rejected:** Storing nothing before the subject is known drops those edits, and all offline edits on a cluster without tokens, where the manual's `getToken` returns "". Adopting with `read` alone would let a viewer take the records and never save them.
- **Cost:** Nothing identifies the author of an edit from before any token, so another editor of that document may save it under their own subject.
- **Test:** `yjs-stored-changes.test.ts`.
