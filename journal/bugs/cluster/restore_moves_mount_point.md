# The manual's restore failed if the data directory was a mount point

**Found by** a reading of the manual, which recommends a file system of its own for `/var/lib/vantra`, and renamed that directory.

**Fix.** The procedure moves the directory's files into `retained-*` inside it, which no node reads or deletes. It has no test.
