# The package lacked two licences' texts

Found by a model reviewer. The package relied on each jar to carry its own notice, and those of progressbar and JLine do not. The other jars outside
the Apache licence were opened, and have theirs.

**Fix.** The build writes both texts beside the list of libraries.

**Test.** `PackageIT.itNamesEveryLibrarysLicence`.
