# Failing by chance: the counts
