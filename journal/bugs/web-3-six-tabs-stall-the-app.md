# web-3: six tabs stall the app

**Found by** a model, as the tester "web".

**Symptom.** A message took 14 to 48 s.

**Cause.** Each tab's subscription held one of the browser's six connections to the gateway.

**Fix.** Only the tab that holds a Web Lock subscribes. It notifies the others, which read and verify the messages themselves.

**Test.** "seven tabs share one subscription, and another tab takes it over" in `beryl.test.ts`.

**Cost.** Each further tab makes up to two reads per message.
