# `resend` after the settlement could store a refusal for a bid that counted

**Found by** a model's reading of the client.

**How it showed.** By reading: it sent the bid again, and stored the answer "closed".

**Cause.** It did not look at the auction's stage.

**Fix.** Once bidding has closed it only asks, as `refresh` does.

**Test.** `LostReceiptTest`.
