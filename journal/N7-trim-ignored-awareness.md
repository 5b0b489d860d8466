# N7: A trim of an awareness log erased the document

- **Found by:** an independent tester of HTTP (a model).
- **Symptom:** `POST /v1/trim/DOC?awareness=x&before=20` removed all entries of the document.
- **Cause:** The trim route did not resolve `awareness`. The redirect of `offset=snapshot` dropped every other parameter, and so led from the awareness log to the document.
- **Fix:** Both routes get their log from `YjsRequests.getAddressedLog`, and the redirect changes only `offset`. `PUT` ignored `format=length-prefixed` and stored the framing; it now gets 400.
- **Test:** `HttpPositionAcceptanceTest.awarenessParameterSelectsTheLogOfATrimAndOfARedirect`.
