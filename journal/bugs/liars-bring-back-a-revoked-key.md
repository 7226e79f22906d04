# Liars had a bid sealed under a revoked key (partly open)

**Found by** an independent model tester of secrecy.

**How it showed.** A key was revoked before an auction was listed. Liars named it as that auction's key, the trader's next bid was sealed under it, and the stolen key file read the amount.

**Cause.** A listing's key is believed from 2q - n validators, and the latest answer replaces what the folder knew.

**Fix.** A folder seals nothing under an older key in a listing where it has a receipt under a newer one, unless a quorum has shown that one revoked. The command exits with 3.

**Cost.** If a revocation brings in a key with a lower number in the folder, nothing can be sent until a quorum has been read.

**Still open.** A listing's first bid has no such receipt. And the same tester got past the guard in four runs of five, with liars who also called the newer key revoked. Both need a quorum's word on the key, which was not attempted.

**Tests.** The last three of `MisledFolderTest`, of which the last is marked.
