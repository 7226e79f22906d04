# The calendar missed a file that went back to the listed MW

Found by an independent model tester of the exchange's orders. After an amendment from 60 to 100 MW, a new file with 60 raised no alert.

**Cause.** `Lister.differs` took any figure that the name had ever offered for an old file.

**Fix.** Only the present offer is quiet.

**Cost.** After an amendment by hand, the alert stays until the day's file is replaced or removed.

**Test.** `DailyRunTest`
