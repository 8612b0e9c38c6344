# Every replica stores every input
