# Java at zstd level 22 could not send five bytes

Java's frames state a window by level alone, 128 MiB at level 22. The decoder allocates what is stated, so we limited that.

Raising the limit would take 128 MiB for each turn to decompress. Decoding whole batches needs no window, but a 60 MiB batch with a 2 MiB window would then take all 60.
So the decoder is shown each frame with its window narrowed to the limit on the data, which no match within that limit can exceed. Memory is as before, and the stored bytes are the producer's.
A window over 128 MiB is still refused, since Java's consumers could not read it.
