# A key under which anyone can sign could be enrolled

**Found by** an independent model reader of the code.

**How it showed.** 64 zeros, as a template might have them, passed for a public key. Zeros are then a valid signature of anything.

**Cause.** Verification follows ZIP-215, which takes points of small order, and nothing else refused them.

**Fix.** Every command that reads a public key refuses the 14 encodings of such points. The ledger takes them as before, so a program that makes its own orders should ask `VerifyingKey.hasSmallOrder`.

**Cost.** None.

**Tests.** `Ed25519Test` and `ImportsTest`.
