# A cancelled name sold a delivery twice

Found by an independent model tester of the exchange's orders. A name that was listed again after its cancellation offered what a fallback auction had sold meanwhile.

**Cause.** `DeliverySlips` exempted all that the name's last listing had offered.

**Fix.** The exemption is gone. Only the open auction that the listing repeats or replaces is passed over.

**Cost.** A resale that is postponed needs `--allow resale` again, and every postponement reads the listings of 62 days.

**Test.** `StaleLotsTest.aCancelledNameDoesNotSellWhatAnotherAuctionHasOfferedSince`
