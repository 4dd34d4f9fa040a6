# A small upload whose body comes late is treated as long work

**Found by** an independent reviewer (a model), by reading.

**Cause.** A network thread waits 20 ms for a small body. After that the upload took the path of large ones, which passes the window of short requests and runs at a low priority among engines' jobs. So did every upload that asked for `100 Continue` first.

**Fix.** An upload is short work by its size alone. One that is late reads its body on a thread of its own, and only then takes its turn.

**Tests.** `SmallUploadTest#oneWhoseBodyComesOnlyOnceItIsAwaitedIsShortWorkToo`. `S3ConnectionTest#anUploadThatIsCutOffStoresNothing` waited for the store to be handed half of a small body, which no longer happens. It now waits for `100 Continue`, and cuts off a large body too.
